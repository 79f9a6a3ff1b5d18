# A link took the file of another name; its cause was undone

**Found by** a model that tested a fix. [That fix's account](link-beside-reader-gives-estale.md) has the symptom, the cause and the outcome.
