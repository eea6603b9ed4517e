<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>curie-bench</artifactId>
  <description>Workloads, trace replay, history checker and peer drivers</description>

  <properties>
    <skipTests>${tests.skipServer}</skipTests>
    <tests.portPrefix>2</tests.portPrefix>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-support</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- For its JSON codec of values, and for Netty. -->
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
