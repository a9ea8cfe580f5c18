<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>hushcount</groupId>
    <artifactId>hushcount-parent</artifactId>
    <version>7.0.0</version>
  </parent>
  <artifactId>hushcount-generator</artifactId>
  <description>Synthetic listeners</description>

  <dependencies>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-fixtures</artifactId>
    </dependency>
    <dependency>
      <groupId>hushcount</groupId>
      <artifactId>hushcount-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
