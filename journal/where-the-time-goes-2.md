# Where the time goes, on 40 machines

**The question.** Six changes to the tick's path, the scheduler, the placing of runs and the build were each measured alone. On separate machines, do they together give right answers? Is each load quicker than at `64199be5e`? And do they survive faults during the heaviest tick?
