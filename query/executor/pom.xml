<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
    xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.isochron</groupId>
    <artifactId>isochron</artifactId>
    <version>0.1.0-SNAPSHOT</version>
    <relativePath>../..</relativePath>
  </parent>

  <artifactId>isochron-executor</artifactId>
  <description>Evaluates query plans over column batches.</description>

  <properties>
    <forkCount>${query-tests.jvms}</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-pg-values</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.re2j</groupId>
      <artifactId>re2j</artifactId>
    </dependency>
  </dependencies>
</project>
