# 989: An independent check of entry 946, and of two changed tests

A model-run test sent 68,000 rejected keyed requests during and after a rolling upgrade from 2c04144, more than the earlier rings hold.
It then released the seats. Every retry got its first rejection after a restart of each replica, and again after each disk had been
replaced in turn. A new key succeeded. The code of entries 947 and 948 was only read, and entries 949 and 950 were not checked.

| Changed test | Verdict |
| --- | --- |
| `TestFloodOfRejectionsRefusesNoSuccessfulHold` | As strict. It expects exactly 82 rejections instead of 81, because the successful hold no longer uses their space. |
| `policy-vectors.json` | As strict. The generator and the 2,880 steps are those of 2c04144, and the count of each action differs by at most 3%. |
