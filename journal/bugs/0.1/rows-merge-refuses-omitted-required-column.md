# A merge refused a source without a required column

Found by a model's review of the merge. 9b1592aa has the bug too.

- **Symptom.** A merge whose source omitted a `not null` column or member was refused, even if every row matched and would have kept its value.
- **Cause.** The input was checked by the rules of an append.
- **Fix.** A merge's input may omit any field. An insert that lacks a required column is refused with its key, and the file writer refuses a struct that lacks a required member. An explicit null is still refused with its row number.
- **Cost.** Those two refusals come after the matching, and name no line of the input.
- **Test.** `RequiredColumnMergeTest`
