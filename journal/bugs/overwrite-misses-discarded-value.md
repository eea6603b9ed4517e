# An overwrite left a discarded value that then returned

- **Found by:** simulator seed 73101694 at d0443f84. The bug is also in 0.2.0.
- **Symptom:** One site discarded a value, and a delete with an older context removed the kept one. A `set` with `overwrite` then wrote the field.
  When a concurrent discard arrived that had kept the old value, it returned as a conflict, although the overwrite had observed it.
- **Cause:** A shortcut for a write without a context to a field that displays no value ignored the field's suppressed entries.
- **Wrong guess:** The value came from a wiped site and returned in a catch-up, so we suspected the deferred joins. Printing the field's stored
  entries at each delta and row showed that the overwrite's own delta had left the value.
- **Fix:** The shortcut removes the suppressed entries, if the write may replace values. Logs of older versions keep their meaning.
  Removing them in every assignment was wrong: it broke the rule that keeping a listed counter removes no increment.
- **Cost:** None.
- **Test:** `ReplacedDiscardTest`, over the types of both values, nested fields, and the three ways to replace a value.
