package io.crossdock.broker;

import kafka.Kafka;
import kafka.tools.StorageTool;

/** Formats a Kafka broker's empty log directory and runs the broker, in one JVM start. */
public final class BrokerMain {
  private BrokerMain() {}

  /** The arguments are the path of the broker's properties file and the Kafka cluster id. */
  public static void main(String[] arguments) {
    String configPath = arguments[0];
    String[] formatArguments = {
      "format", "--ignore-formatted", "--config", configPath, "--cluster-id=" + arguments[1]
    };
    int exitCode = StorageTool.execute(formatArguments, System.out);
    if (exitCode != 0) {
      System.exit(exitCode);
    }
    Kafka.main(new String[] {configPath});
  }
}
