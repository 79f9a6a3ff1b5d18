# A complete append was taken for torn; its cause was undone

**Found by** a model that tested a fix. [That fix's account](exit-during-append-to-large-file-commits-prefix.md) has the symptom, the cause and the outcome.
