# A commit by a fallback name split two local writers; its cause was undone

**Found by** a model that tested a fix. [That fix's account](stat-after-rotation-makes-commit-stale.md) has the symptom, the cause and the outcome.
