# A handover with uploads can be refused on a full bucket (a cost)

**Found by** a model that tested a fix. [That fix's account](handover-commits-uploads-of-left-prefix.md) has the symptom, the cause and the outcome.
