# A form that confirmed a value left no event time

- **Found by:** an independent tester of the clients.
- **Symptom:** Forms without a context sent positive on January 10 and 20. The late negative of January 15 then replaced the result.
- **Cause:** A form wrote nothing for an input that equalled the stored value.
- **Fix:** A form with an event time and no context writes all of its inputs, as `set` does. With a context, its `null` for a map, set or counter is stored instead of removing the field.
- **Test:** `EventTimeTest`, in which a third of the assignments are forms.
