<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.deskfarm</groupId>
    <artifactId>deskfarm</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>deskfarm-sql</artifactId>
  <dependencies>
    <dependency>
      <groupId>org.deskfarm</groupId>
      <artifactId>deskfarm-query</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
    <dependency>
      <!-- Its 80 MB of native libraries stay out of the one jar that every build packs and every command opens. -->
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.deskfarm</groupId>
      <artifactId>deskfarm-testing</artifactId>
    </dependency>
  </dependencies>
</project>
