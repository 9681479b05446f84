# fix5-kafka-mysql-unsigned-bigint-becomes-negative

- **Found by:** Model-made tests of 68c2ffc3.
- **Symptom:** MySQL's `BIGINT UNSIGNED` 18446744073709551615 was stored as -1.
- **Cause:** By default Debezium sends its low 64 bits as an `int64`.
- **Fix:** In `debezium` mode, a negative 64-bit integer from MySQL or MariaDB fails the task until `tablelog.source.bigint.unsigned.handling.mode` is declared. In every mode, a negative number whose schema names an unsigned source type is invalid. Neither was run against MySQL.
- **Cost:** A source with signed negative values needs the declaration too, unless it propagates its types.
- **Second fix:** Flattened and appended events need the declaration too. One that the source has flattened and sent without a schema equals a signed number of any producer, and is stored.
- **Test:** `UnsignedIntegerTest`.
