# 10043: Holds without a customer ID under a limit

**Problem.** Each reservation without a customer ID had a limit of its own, so ten holds of two passed a limit of two.

A show that is created under rules version 6 refuses such holds while it has a limit. The setting belongs to the creation and not to the limit, because an import creates its show first and sets the limit
afterwards, and because a script that changes the limit of an existing show must not change its behavior.

The setting has three values. With two, the retry of a `create_show` across the upgrade would differ from its show, and get `show_conflict`.

All eight flags were taken. *Allow* reuses a bit that every earlier version accepts and ignores, which is right, since those shows allow such holds. *Require* reuses the bit that they reject, so it cannot be
lost silently during an upgrade.

The check is beside that of the limit, which all three paths of a hold share. A retry of a hold that has applied therefore stays `repeated`. A transfer may still name the zero customer: it takes no inventory.
