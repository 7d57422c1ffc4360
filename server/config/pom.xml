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

  <artifactId>isochron-config</artifactId>
  <description>A cluster's configuration and secrets.</description>

  <dependencies>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-catalog</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-cold</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-remote</artifactId>
    </dependency>
    <dependency>
      <groupId>org.snakeyaml</groupId>
      <artifactId>snakeyaml-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <!-- The roles that a configuration may name are those of the installed engines. -->
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-row</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-column</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-memory</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-analytic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-postgres</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-valkey</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-engine-clickhouse</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
