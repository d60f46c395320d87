"""Prints the rows of the tables in argv, which Spark SQL reads through the REST catalog."""

import os
import sys
import tempfile

from pyspark.sql import SparkSession

os.environ.update(JAVA_HOME=sys.prefix + "/lib/jvm", SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost")
os.environ["PYSPARK_PYTHON"] = sys.executable

CATALOG = "spark.sql.catalog.crossdock"


def format_value(value):
    if isinstance(value, list):
        return "{" + ",".join(map(format_value, value)) + "}"
    return "null" if value is None else str(value)


with tempfile.TemporaryDirectory() as working_directory:
    os.chdir(working_directory)
    spark = SparkSession.builder.master("local[2]").config(map={
        "spark.driver.extraClassPath": sys.prefix + "/iceberg/*",
        "spark.ui.enabled": "false",
        "spark.sql.session.timeZone": "UTC",
        CATALOG: "org.apache.iceberg.spark.SparkCatalog",
        CATALOG + ".type": "rest",
        CATALOG + ".uri": os.environ["CROSSDOCK_HTTP_URL"] + "/iceberg",
        CATALOG + ".rest.auth.type": "basic",
        CATALOG + ".rest.auth.basic.username": "reader",
        CATALOG + ".rest.auth.basic.password": "reader password",
    }).getOrCreate()
    assert set(sys.argv[1:]) <= {row.tableName for row in spark.sql("SHOW TABLES IN crossdock.lake").collect()}
    for name in sys.argv[1:]:
        table = spark.table(f"crossdock.lake.`{name}`")
        # Python would convert a timestamp to the machine's time zone.
        columns = [table[column].cast("string") if kind.startswith("timestamp") else table[column]
                   for column, kind in table.dtypes]
        for row in table.select(columns).collect():
            print(name, *map(format_value, row), sep="|")
        try:
            orphans = spark.sql(f"CALL crossdock.system.remove_orphan_files(table => 'lake.`{name}`', dry_run => true)").collect()
        except Exception as error:
            assert "GC is disabled" in str(error), error
        else:
            raise AssertionError(f"remove_orphan_files accepted the table {name}, and found {orphans}")
    spark.stop()
