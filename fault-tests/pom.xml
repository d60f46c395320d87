<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.crossdock</groupId>
    <artifactId>crossdock-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>crossdock-fault-tests</artifactId>
  <description>End-to-end and fault tests that use the cluster as clients do</description>

  <dependencies>
    <dependency>
      <groupId>io.crossdock</groupId>
      <artifactId>crossdock-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- These two only order the build: the tests run them as processes. -->
    <dependency>
      <groupId>io.crossdock</groupId>
      <artifactId>crossdock-cli</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.crossdock</groupId>
      <artifactId>crossdock-broker</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <crossdock.launcher>${project.basedir}/../bin/crossdock</crossdock.launcher>
          </systemPropertyVariables>
          <environmentVariables>
            <CROSSDOCK_SKIP_COMPILE>true</CROSSDOCK_SKIP_COMPILE>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
