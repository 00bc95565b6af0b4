# Required: the store, which `deltaforge init` has made, such as s3://my-bucket/index.
store: ""
# Required: the image that you built, with its tag or digest.
image: ""
# Required: the Secret with DELTAFORGE_ADMIN_TOKEN, DELTAFORGE_WRITE_TOKEN and DELTAFORGE_READ_TOKEN. Only servers get it.
tokensSecret: ""

# These apply to servers and executors alike.
env: {} # such as AWS_REGION
secrets: [] # Secrets whose keys become variables, such as AWS_ACCESS_KEY_ID
serviceAccountAnnotations: {} # such as eks.amazonaws.com/role-arn
imagePullSecrets: [] # their names
nodeSelector: {}
tolerations: []

servers:
  replicas: 2
  port: 8080
  every: 30m
  args: [] # further options of `deltaforge serve`
  resources:
    requests: {cpu: 1, memory: 4Gi}
    limits: {memory: 4Gi}

spark:
  # Without Spark, the leading server does each run in its own process, and needs no role.
  enabled: true
  apiServer: https://kubernetes.default.svc
  executorCores: 1
  executorMemory: 2g
  # For large runs. Between them, only those that cache the state are kept.
  maxExecutors: 100
  conf: {} # further settings of Spark
