from .models import Status


class PacklogError(Exception):
    """The base of the errors of a call. The README lists the values of `code`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class NotAppliedError(PacklogError):
    """This call has no effect and never will. That says nothing about an earlier call with the same event."""


class OutcomeUnknownError(PacklogError):
    """The write has applied, may still apply, or never will. Repeat it until it succeeds, or cancel its order."""


class RejectionError(NotAppliedError):
    """The cluster rejected the event at `event_index`, which is None if a read or a label failed."""

    def __init__(self, code: str, message: str, event_index: int | None = None) -> None:
        super().__init__(code, message)
        self.status = Status(code)
        self.event_index = event_index


def convert_error(code: str, message: str) -> NotAppliedError:
    """Returns the exception for an error of the HTTP API that has applied nothing."""
    return NotAppliedError(code, message) if Status(code) is Status.UNKNOWN else RejectionError(code, message)
