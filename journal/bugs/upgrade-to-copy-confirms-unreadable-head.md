# An upgrade to a copied prefix confirms an unreadable head (open)

**Found by** a model that tested a fix. [That fix's account](handover-commits-uploads-of-left-prefix.md) has the symptom, the cause and the outcome.
