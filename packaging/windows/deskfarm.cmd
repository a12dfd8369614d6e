@echo off
rem Runs the installed deskfarm on the Java runtime in its runtime folder.
setlocal
set "DESKFARM_HOME=%~dp0.."
set PEER_OPTIONS=
if not defined DESKFARM_PEER_MEMORY set "DESKFARM_PEER_MEMORY=2g"
if "%~1 %~2"=="peer run" set PEER_OPTIONS="@%DESKFARM_HOME%\lib\peer.options" -Xmx%DESKFARM_PEER_MEMORY%
"%DESKFARM_HOME%\runtime\bin\java.exe" "@%DESKFARM_HOME%\lib\jvm.options" %PEER_OPTIONS% ^
  "-Ddeskfarm.examples=%DESKFARM_HOME%\lib\examples.jar" -cp "%DESKFARM_HOME%\lib\deskfarm.jar" org.deskfarm.cli.Main %*
exit /b %ERRORLEVEL%
