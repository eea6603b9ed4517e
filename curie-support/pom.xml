<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.curie</groupId>
    <artifactId>curie-parent</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>curie-support</artifactId>
  <description>The HTTP client and blocking utilities of the command-line tools and benchmarks</description>

  <dependencies>
    <dependency>
      <groupId>io.curie</groupId>
      <artifactId>curie-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
  </dependencies>
</project>
