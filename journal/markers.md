# Markers for unchanged bodies
