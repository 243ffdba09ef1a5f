# 1762: Check of the twelve contradictions (K39)

An independent model-run review searched the manual for the statements of entry 709. Ten contradictions were resolved. Two were
corrected now, and their bugs stay open:

- The package comment promised service while a minority is down without naming the exceptions.
- `sessions.md` said that no limit refuses a confirm, without saying that a full reserve of keys does.
