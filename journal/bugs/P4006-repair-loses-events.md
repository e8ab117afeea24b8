# P4006: after a repair, `baton events` failed for the volume

An independent test of the core let the store go back past the closing of a segment of events, and repaired it. `baton events` then failed, and did not even show what the store had still had.

**The cause:** the repair put back the record which says that the segment is stored. Its replay drops the events, although their object had gone with the store. [L4004](L4004-repair-destroys-compacted-bytes.md) has the rule.

**The fix:** if its records have such an edit, the repair replays the log from its checkpoint, and writes those segments again before it touches the index. What a segment holds is settled when it is closed, so writing one twice does no harm.

**What lost:** a refusal would end all repairs on a volume with events, which closes segments all the time. A successor could ignore the edit and store the segment anew, but it would log the edit a second time, and the previous release would then drop a segment that is not stored.

**The cost:** such a repair reads each log from its checkpoint on.

`keepers/repairs.py::repair_stores_the_segments_of_events_again` failed before the fix.
