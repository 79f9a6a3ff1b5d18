# An upgrade to a copied prefix confirmed an unreadable head

**Found by** a model that tested a fix. [That fix's account](handover-commits-uploads-of-left-prefix.md) has the symptom, the cause and the outcome.
