# A web form saved a long number rounded

- **Found by** an independent tester of the clients.
- **Symptom:** a form that parsed an untouched number of over 15 digits as a `float` wrote the rounded number, which could hide another user's correction.
- **Cause:** a context had a fingerprint of the number's exact value only.
- **Fix:** it also has one of the nearest double, so that input counts as unchanged. A first attempt missed set elements and counters, as a tester found; those are compared with the observed values.
- **Cost:** 8 bytes of context for each such register. A form cannot change a number to exactly that double; `set` can.
- **Test:** `test_web_form_keeps_an_unedited_number` and `FormBlankTest.nearestDoubleOfAReadNumberWritesNothing`.
