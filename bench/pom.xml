<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hushcount</groupId>
    <artifactId>hushcount-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>hushcount-bench</artifactId>
  <description>Benchmarks and the fault checker; not shipped</description>

  <dependencies>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-fixtures</artifactId>
    </dependency>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-simulation</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
