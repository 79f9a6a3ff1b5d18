# With `visibility=open`, an open reads a replaced LMDB file (open)

**Found by** a model that tested a fix. [That fix's account](lmdb-writers-get-two-reader-tables.md) has the symptom, the cause and the outcome.
