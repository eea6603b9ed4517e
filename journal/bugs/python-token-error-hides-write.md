# An exception of the Python token function hid an applied write

- **Found by** an independent tester of the clients.
- **Symptoms:** The retry of an applied increment raised the function's `ConnectionError`, without `may_have_applied`.
- **Cause:** The dispatcher caught only `CurieError`.
- **Fix:** Any exception after an attempt that may have applied becomes the cause of an `outcome_unknown`. A bulk returns the results that it has.
- **Cost:** None known.
- **Test:** `test_exception_of_token_function_hides_no_applied_write`, `test_exception_of_token_function_hides_no_result_of_a_bulk`.
