# Pushing the limits
