# The flush rules are one pure function

## Problem

`FlushController` had 1,395 lines and about 100 methods. Its rules were interleaved with locks, waits, reads of `/proc` and background tasks, so each could be
tested only through a simulated mount with threads. Three `friend` codecs named its private members for the handover.

## Design

`apply_event(FlushState&, Event)` returns a list of actions. The state holds only values: handles are numbers, in the order of their opens. `FlushExecutor`
runs the actions under the file's mutex, and a background task reports its result as another event. `FlushController` and `WriterInspector` produce the events.

| Question | Choice | Alternative, and why not |
|---|---|---|
| How the rules learn what other classes own, such as the dirty flag or whether a handle is mapped | An *observation* event copies it into the state before each event that needs it | Callbacks or `FileHandle` pointers in the state are not pure, and a handover cannot copy them. An observation before every event would take the mutex of `InodeTable` three times for each write, so the events of a write carry their two facts themselves |
| Return a new state, or update it | Update in place. A test copies the state first | A copy for each write allocates for every handle and process |
| When waiters wake | At an explicit action | After every event, two opens that wait for one discard would wake each other in a loop, since each repeats its request |

The code did not shrink: the events and actions that were implicit are now declared. No file has 500 lines.

## Two counters remain

A review proposed to date events by the overlay's `ChangeNumber`, in place of a second counter. That changes behaviour, so `FlushNumber` stays, under a name
that says what it counts:

- A failed close changes no byte. A flush that began before it and one that began after it have the same last change, and only the second may clear the failure.
- A failed page writeback is a failure with no change at all.
- A write must count from before its waits, when it has no number yet.

## Differences from the old code

- Handles are visited in the order of their opens, and no longer of their addresses.
- The commit after a death waits for its barrier in a task of its own, and no longer in that of the classification.
- The code for a handover from 0.3.0 is gone.

## Tests

`flush_rules_test.cc` has a table of event sequences. `flush_rules_property_test.cc` runs random interleavings of requests and tasks on one thread, so a seed
replays. It checks that only an `fsync` commits abandoned changes, that no discard overlaps a flush or a write, that a discard revokes every handle with lost
changes, that the discard log knows of every uncommitted change, that no change is left over at the end, and that a saved and loaded state behaves as the original.
Three planted defects each failed it: a close that commits abandoned changes, a discard during a write, and a write that a flush overtakes and nothing records again.
