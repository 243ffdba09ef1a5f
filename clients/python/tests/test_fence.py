import os

from packlog._fencing import TokenSource


def test_forked_process_draws_its_own_token() -> None:
    tokens = TokenSource()
    parent_value = tokens.current.value
    if (process_id := os.fork()) == 0:
        child_value = tokens.current.value
        os._exit(int(child_value == parent_value or child_value != tokens.current.value))
    assert os.waitpid(process_id, 0)[1] == 0
    assert tokens.current.value == parent_value
