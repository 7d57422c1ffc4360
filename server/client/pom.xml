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

  <artifactId>isochron-client</artifactId>
  <description>Connections to a running cluster, for the commands.</description>

  <dependencies>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-catalog-raft</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-config</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-pg-values</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ongres.scram</groupId>
      <artifactId>scram-common</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <!-- javac warns unless it can see the annotations in pgJDBC's classes. -->
      <groupId>org.checkerframework</groupId>
      <artifactId>checker-qual</artifactId>
    </dependency>
  </dependencies>
</project>
