# 100: The release review
