<!-- Runs this PC's peer as a Windows service, under WinSW. See docs/running-an-office.md. -->
<service>
  <id>deskfarm</id>
  <name>deskfarm peer</name>
  <description>Stores data and runs tasks while this PC is idle.</description>
  <executable>%BASE%\..\bin\deskfarm.cmd</executable>
  <arguments>peer run --folder "%ProgramData%\deskfarm"</arguments>
  <serviceaccount>
    <domain>NT AUTHORITY</domain>
    <user>LocalService</user>
    <!-- WinSW 3 reads only this spelling, and without it installs the service as LocalSystem. -->
    <username>NT AUTHORITY\LocalService</username>
  </serviceaccount>
  <priority>BelowNormal</priority>
  <stoptimeout>5 sec</stoptimeout>
  <onfailure action="restart" delay="10 sec"/>
  <logpath>%ProgramData%\deskfarm\logs</logpath>
  <log mode="roll"/>
</service>
