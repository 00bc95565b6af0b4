"""What the scripts on wrong clocks share: a clock that a script sets for the processes that it starts. Needs gcc."""
import os
import struct
import subprocess
from common import WORK, broken

SOURCE = """#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *ahead;
__attribute__((constructor)) static void start(void) {
  int file = open(getenv("CLOCK_FILE"), O_RDONLY);
  ahead = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0);
  close(file);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && ahead) time->tv_sec += *ahead;
  return result;
}
int close(int file) {
  struct stat status;
  struct timespec times[2] = {{0, UTIME_OMIT}};
  if (getenv("CLOCK_DATES_FILES") && !fstat(file, &status) && S_ISREG(status.st_mode)
      && (fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY && !clock_gettime(CLOCK_REALTIME, &times[1]))
    futimens(file, times);
  return syscall(SYS_close, file);
}"""


class Clock:
    """The wall clock of the processes that get `env`."""

    def __init__(self, name, ahead=0, dates_files=False):
        library, self.file = f"{WORK}/clock.so", f"{WORK}/{name}.clock"
        command = ["gcc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"]
        if not os.path.exists(library) and subprocess.run(command, input=SOURCE, text=True).returncode:
            broken("gcc failed")
        open(self.file, "w").close()
        self.set(ahead)
        self.env = dict(os.environ, LD_PRELOAD=library, CLOCK_FILE=self.file)
        if dates_files:
            self.env["CLOCK_DATES_FILES"] = "1"

    def set(self, ahead):
        with open(self.file, "r+b") as out:
            out.write(struct.pack("q", ahead))
