"""Runs the Spark SQL statements in argv on the REST catalog, and prints their rows."""

import os
import sys
import tempfile

from pyspark.sql import SparkSession

os.environ.update(JAVA_HOME=sys.prefix + "/lib/jvm", SPARK_LOCAL_IP="127.0.0.1", SPARK_LOCAL_HOSTNAME="localhost")
os.environ["PYSPARK_PYTHON"] = sys.executable

CATALOG = "spark.sql.catalog.crossdock"
URI = os.environ["CROSSDOCK_HTTP_URL"] + "/iceberg"

with tempfile.TemporaryDirectory() as working_directory:
    os.chdir(working_directory)
    spark = SparkSession.builder.master("local[2]").config(map={
        "spark.driver.extraClassPath": sys.prefix + "/iceberg/*",
        "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1",
        "spark.ui.enabled": "false",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        "spark.sql.defaultCatalog": "crossdock",
        CATALOG: "org.apache.iceberg.spark.SparkCatalog",
        CATALOG + ".type": "rest",
        CATALOG + ".uri": URI,
        CATALOG + ".oauth2-server-uri": URI + "/v1/oauth/tokens",
        CATALOG + ".credential": os.environ["PGUSER"] + ":" + os.environ["PGPASSWORD"],
    }).getOrCreate()
    for statement in sys.argv[1:]:
        for row in spark.sql(statement).collect():
            print(*row, sep="|")
    spark.stop()
