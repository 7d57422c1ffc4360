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

  <artifactId>isochron-gateway</artifactId>
  <description>Sessions, transactions and statements.</description>

  <properties>
    <forkCount>${session-tests.jvms}</forkCount>
    <!-- Classes would otherwise share a cluster, in an order that differs from run to run. -->
    <reuseForks>false</reuseForks>
    <!-- Each JVM lives for seconds, so the optimizing compiler would cost more than it saves. -->
    <tests.jvmOptions>-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -Xms128m</tests.jvmOptions>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-pgwire</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-sql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.isochron</groupId>
      <artifactId>isochron-host</artifactId>
      <scope>test</scope>
    </dependency>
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
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <scope>test</scope>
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
