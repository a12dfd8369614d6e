<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.deskfarm</groupId>
    <artifactId>deskfarm</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>deskfarm-api</artifactId>
  <properties>
    <!-- Analysts compile their jobs with whichever JDK they have. -->
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
  <dependencies>
    <dependency>
      <groupId>org.deskfarm</groupId>
      <artifactId>deskfarm-testing</artifactId>
    </dependency>
  </dependencies>
</project>
