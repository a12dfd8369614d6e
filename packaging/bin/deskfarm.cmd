@echo off
rem Runs the installed deskfarm on the Java runtime in its runtime folder.
setlocal
set "DESKFARM_HOME=%~dp0.."
set "PEER_OPTIONS="
if not defined DESKFARM_PEER_MEMORY set "DESKFARM_PEER_MEMORY=2g"
if "%~1 %~2"=="peer run" set "PEER_OPTIONS=-Xms8m -Xmx%DESKFARM_PEER_MEMORY% -XX:MaxNewSize=64m -XX:MinHeapFreeRatio=10 -XX:MaxHeapFreeRatio=30 -XX:-ShrinkHeapInSteps -XX:TieredStopAtLevel=1 -XX:+ExitOnOutOfMemoryError -XX:+DisableAttachMechanism"

rem Libraries unpack megabytes of DLLs, which can be deleted only after Java has ended.
set TRIES=0
:scratch
set /a TRIES+=1
if %TRIES% gtr 100 (
  echo deskfarm: can't make a folder in "%TEMP%" 1>&2
  exit /b 1
)
set "SCRATCH=%TEMP%\deskfarm-%RANDOM%"
mkdir "%SCRATCH%" 2>nul
if errorlevel 1 goto scratch

"%DESKFARM_HOME%\runtime\bin\java.exe" "@%DESKFARM_HOME%\lib\jvm.options" %PEER_OPTIONS% ^
  "-Djava.io.tmpdir=%SCRATCH%" "-Ddeskfarm.examples=%DESKFARM_HOME%\lib\examples.jar" ^
  -cp "%DESKFARM_HOME%\lib\deskfarm.jar" org.deskfarm.cli.Main %*
set "STATUS=%ERRORLEVEL%"
rmdir /s /q "%SCRATCH%" 2>nul
exit /b %STATUS%
