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

  <artifactId>isochron-simulation</artifactId>
  <description>Whole clusters in one process, on a seeded clock, network and disks.</description>

  <properties>
    <forkCount>${simulation-tests.jvms}</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-node</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-memory-catalog</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
