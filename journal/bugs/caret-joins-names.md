# Name search joined the parts of `DOE^JOHN`

- **Found by:** an independent tester of the fix of name search.
- **Symptom:** `DOE^JOHN^M` folded to `doejohnm`, so `Doe John M` missed the patient. Release 0.3.0 found it.
- **Cause:** The removal of spacing accents took the whole Unicode category Sk, which has the caret and its fullwidth form.
- **Fix:** Those two separate words again.
- **Cost:** None. No release had the wrong result, so the version of the terms stays.
- **Test:** `TextFunctionsTest.foldsAndEncodesNames`.
