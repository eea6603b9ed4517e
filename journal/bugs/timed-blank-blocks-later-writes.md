# A timed form's blank inputs made later writes fail

- **Found by:** an independent tester of the fixes of event times.
- **Symptom:** After a form with `event_time` and blank inputs, an object, dotted name, `add` or `increment` for those fields got `type_mismatch`, and a declared set or counter stayed a register. Release 0.3.0 accepted them.
- **Cause:** Such a form now stores its blanks, so that they supersede older messages. They were ordinary registers, and only a timed write could replace a `null` by another type.
- **Fix:** `TimedBlanks` defines a blank register with an event time. Any write may replace it without a context, and the new value has its own type.
- **Rejected:** Storing nothing for a blank input of an absent field. A retraction that arrives before its report would then leave no time.
- **Cost:** A write without a context can replace a blank that a source wrote on purpose. Each edit takes one more lookup for each segment of its name, which was not measured.
- **Tests:** `EventTimeTest.timedBlankAcceptsTheWritesOfAnAbsentField` and `formsOfOneReadMergeTheirSetsOverATimedBlank`.
