# storage-endpoint-with-503-gets-most-requests

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** An endpoint that answered 503 at once got over 80% of the requests, and queries failed.
- **Cause:** A 5xx counted as a response, so that endpoint had no penalty and the fewest requests in flight.
- **Fix:** A 5xx other than throttling penalizes its endpoint like a network failure.
- **Cost:** None.
- **Test:** `S3FailureTest.sendsTheRetryOfAServerErrorToAnotherEndpoint`.
