# A form's null mixed two conflicting objects

- **Found by:** an independent tester who followed up leads.
- **Symptom:** After a read of `contact.city`, the input `contact: null` left Bob's name with Ann's phone.
- **Cause:** It removed both objects' markers, although unread members remained.
- **Fix:** The markers stay unless the read returned the whole field.
- **Cost:** None.
- **Tests:** `ReadScopeTest.nullForAPartlyReadObjectKeepsItsConflict`.
