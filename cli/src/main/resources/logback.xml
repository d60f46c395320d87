<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS, UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.crossdock" level="${CROSSDOCK_LOG_LEVEL:-INFO}"/>
  <!-- A broker that is still starting refuses connections. -->
  <logger name="org.apache.kafka.clients.NetworkClient" level="${crossdock.kafkaNetworkLogLevel:-WARN}"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
