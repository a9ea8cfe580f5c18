<!-- Logs go to standard error. -Dhushcount.log.level=DEBUG shows more. -->
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters are replaced, so that no user's text can forge a line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %replace(%msg){'\p{Cntrl}', ' '}%n</pattern>
    </encoder>
  </appender>
  <logger name="hushcount" level="${hushcount.log.level:-WARN}"/>
  <logger name="hushcount.server.http.ReadLog" level="${hushcount.log.reads:-INFO}"/>
  <logger name="org.apache.ratis" level="${hushcount.log.raft:-ERROR}"/>
  <!-- Only the connection's troubles are news. The rest ends in a failure, which the command reports. -->
  <logger name="org.apache.kafka" level="${hushcount.log.kafka:-OFF}"/>
  <logger name="org.apache.kafka.clients.NetworkClient" level="${hushcount.log.kafka:-WARN}"/>
  <!-- Its only line at this level says that records were deleted before they were read. -->
  <logger name="org.apache.kafka.clients.consumer.internals.FetchCollector" level="${hushcount.log.kafka:-INFO}"/>
  <logger name="org.apache.parquet" level="ERROR"/>
  <!-- Its warnings repeat the URL, which may hold a password. -->
  <logger name="org.postgresql" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
