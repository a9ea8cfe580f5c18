<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hushcount</groupId>
    <artifactId>hushcount-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>hushcount-simulation</artifactId>
  <description>Whole clusters run from a seed; not shipped</description>

  <properties>
    <!-- A JVM runs one seed at a time. -->
    <test.forks>2</test.forks>
    <argLine>@${maven.multiModuleProjectDirectory}/.mvn/test-jvm.options @src/test/jvm.options</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-server</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-server</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-fixtures</artifactId>
    </dependency>
  </dependencies>
</project>
