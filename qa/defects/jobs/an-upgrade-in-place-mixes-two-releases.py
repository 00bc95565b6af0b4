#!/usr/bin/env python3
"""The archive always unpacks into deltaforge/, and the command puts lib/core/* on its class path. The jars' names have changed from 0.1.0 to 0.2.0, so
unpacking this release where the last one was leaves both, and the order of the folder decides whose classes run. The control unpacks into an empty folder."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"

def unpack(command, folder):
    """Returns the command that it has unpacked."""
    home = os.path.dirname(command)
    home = home + "/dist/target/deltaforge" if os.path.exists(home + "/pom.xml") else home
    os.makedirs(folder, exist_ok=True)
    if archives := sorted(glob.glob(home + "-*.tar"), key=os.path.getmtime):
        names = subprocess.run(["tar", "xvf", archives[-1], "-C", folder], capture_output=True, text=True, check=True).stdout
        return f"{folder}/{names.split('/')[0]}/deltaforge"
    shutil.copytree(home, folder + "/deltaforge", dirs_exist_ok=True)
    return folder + "/deltaforge/deltaforge"

def use(command, store):
    """Returns the version that it reports, and its first failure."""
    page = write("p.jsonl", [dict(url="http://a.com/", html="hello")])
    done = [subprocess.run([command, *args], capture_output=True, text=True)
            for args in (["--version"], ["init", store, "--pipeline", "webindex"], ["submit", store, page], ["run", store])]
    return done[0].stdout.strip(), next((it.stderr.strip() for it in done if it.returncode), "")

version, failure = use(unpack(SCRIPT, "fresh"), "control")
failure and broken("the control failed", failure)
core = os.path.dirname(unpack(SCRIPT, "opt")) + "/lib/core"
os.rename(glob.glob(core + "/deltaforge-cli-*.jar")[0], core + "/deltaforge-cli-0.1.0.jar")
reported, failure = use(unpack(SCRIPT, "opt"), "store")
is_refusal = failure and not any(sign in failure for sign in ("Cannot load a library", "Error", "Exception"))
verdict(not is_refusal, f"{version}, unpacked over the last release, calls itself '{reported}'. {failure[:300]}")
