# A Python web form, or an edited array of objects, rounded an unedited number

- **Found by** an independent tester of the clients.
- **Symptoms:** A long decimal that a page had rendered replaced another user's correction. `save_form` rounded one in an array if another object of the array was edited.
- **Cause:** The float that keeps the stored digits printed the rounded ones. `save_form` looked inside an array's elements only if the whole array was unchanged.
- **Fix:** The float prints its stored digits. In an edited or moved element, `save_form` restores each float that the read has under the same member names. A web form that parses its input as a float still rounds it: only a site could tell that from an edit, and the context lacks the number.
- **Cost:** None.
- **Test:** `test_web_form_keeps_an_unedited_number`, `test_edited_array_of_objects_keeps_its_other_numbers`.
