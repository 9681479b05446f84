package tablelog;

import io.tablelog.spark.TablelogFormat;

/**
 * The class that Spark loads for {@code format("tablelog")} if no service has that name. It is no
 * service, because Spark loads all of them for every format, and it cannot link before Spark 4.1.
 */
public final class DefaultSource extends TablelogFormat {}
