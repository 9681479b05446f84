# backup-restart-creates-log-in-lost-source

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A restarted `backup` began a new log in a lost source, which then refused a backup in the other direction.
- **Cause:** The pin was opened before the logs were compared.
- **Fix:** They are compared before each pin.
- **Cost:** One more probe of the head for each pin.
- **Test:** `BackupTest.createsNoLogInALostSource`.
